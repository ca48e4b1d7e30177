// Changes to a KeyList or RequestList of this node's slot, with the repair of its sector.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Tracks the image of one sector, and rewrites a sector that the device keeps refusing.
class OwnedSector {
 public:
  OwnedSector(Session& session, RecordAddress address) : session_(session), address_(address) {}

  // Whether the last Read, Replace or Overwrite succeeded.
  [[nodiscard]] bool HasImage() const { return image_.has_value(); }
  // Whether the device still refuses the sector after it has been rewritten twice.
  [[nodiscard]] bool IsUnusable() const {
    return std::max(refused_read_count_, refused_write_count_) > 2 * kRefusalsPerRewrite;
  }
  // Returns nothing if the image is damaged or missing.
  template <typename Body>
  [[nodiscard]] std::optional<Body> Decode() const {
    if (!image_) {
      return std::nullopt;
    }
    Result<Body> value = session_.GetVolume().DecodePlainRecord<Body>(address_, *image_);
    return value ? std::optional(std::move(*value)) : std::nullopt;
  }

  Task<Status> Read();
  void DiscardImage() { image_.reset(); }
  // Requires an image. Returns false if it was out of date.
  Task<Result<bool>> Replace(Bytes body);
  // Like Replace, by a plain write, for a sector that no peer changes. Returns false if the outcome
  // is unknown: the write can then land at any time until the device has been drained.
  Task<Result<bool>> Overwrite(Bytes body);

 private:
  static constexpr int kRefusalsPerRewrite = 3;

  // Accounts for the `result` of a command that stores `desired`.
  Task<Result<bool>> RecordWrite(Sector desired, Result<bool> result);
  // Counts a refusal in `count`, which a success of the same kind of command resets.
  Task<> RecordRefusal(int& count);

  Session& session_;
  const RecordAddress address_;
  std::optional<Sector> image_;
  int refused_read_count_ = 0;
  int refused_write_count_ = 0;
};

}  // namespace diskbound
