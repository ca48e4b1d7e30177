#include "frontend/dentries/shared_listings.h"

#include <gmock/gmock.h>

#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Each listing takes 10 ms. The parent's block in its result is the number of the listing, from 1.
class SharedListingsTest : public testing::Test {
 protected:
  struct Arrival {
    Duration time;
    BlockNumber directory_block{1};
  };

  // Returns the number of the listing that each request got, or 0 for an error.
  std::vector<uint64_t> RunRequests(const std::vector<Arrival>& arrivals) {
    std::vector<Task<uint64_t>> requests;
    requests.reserve(arrivals.size());
    for (const Arrival& arrival : arrivals) {
      requests.push_back(SendRequest(arrival));
    }
    return runtime_.Run(WhenAll(std::move(requests)));
  }

  uint64_t failing_number = 0;

 private:
  Task<uint64_t> SendRequest(Arrival arrival) {
    co_await runtime_.Sleep(arrival.time);
    const auto listing = co_await listings_.ListDirectory({.block = arrival.directory_block});
    co_return listing ? (*listing)->parent.block.GetValue() : 0;
  }

  Task<SharedListings::ListingResult> ReadListing() {
    const uint64_t number = ++listing_count_;
    co_await runtime_.Sleep(10ms);
    if (number == failing_number) {
      co_return MakeError(EAGAIN);
    }
    co_return std::make_shared<const Listing>(Listing{.parent = {.block = BlockNumber(number)}});
  }

  VirtualRuntime runtime_;
  uint64_t listing_count_ = 0;
  SharedListings listings_{runtime_, [this](InodeId) { return ReadListing(); }};
};

TEST_F(SharedListingsTest, RequestsShareOnlyAListingThatStartsAfterThem) {
  EXPECT_THAT(RunRequests({{1ms}, {2ms}, {9ms}, {12ms}, {13ms}, {50ms}}),
              ElementsAre(1, 2, 2, 3, 3, 4));
}

TEST_F(SharedListingsTest, DirectoriesShareNothing) {
  EXPECT_THAT(RunRequests({{1ms, BlockNumber(1)},
                           {2ms, BlockNumber(2)},
                           {3ms, BlockNumber(2)},
                           {4ms, BlockNumber(1)}}),
              ElementsAre(1, 2, 4, 3));
}

TEST_F(SharedListingsTest, ErrorReachesOnlyTheRequestsThatShareIt) {
  failing_number = 2;
  EXPECT_THAT(RunRequests({{1ms}, {2ms}, {3ms}, {12ms}}), ElementsAre(1, 0, 0, 3));
}

}  // namespace
}  // namespace diskbound
