// Integers that identify an element of a sequence, with one type per sequence.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstddef>
#include <iosfwd>
#include <ranges>
#include <utility>
#include <vector>

namespace diskbound {

// Converts implicitly neither to or from an integer nor to an index with another `Tag`. The only
// arithmetic is index + count, index - count and index - index, which wrap around as `Integer`
// does. The object representation is that of `Integer`, so an index can be a field of an on-disk
// layout.
template <typename Tag, std::unsigned_integral Integer>
class TypedIndex {
 public:
  // For std::views::iota.
  using difference_type = std::ptrdiff_t;

  constexpr TypedIndex() = default;
  constexpr explicit TypedIndex(Integer value) : value_(value) {}

  // For encoding, hashing and alignment.
  [[nodiscard]] constexpr Integer GetValue() const { return value_; }

  constexpr auto operator<=>(const TypedIndex&) const = default;

  constexpr TypedIndex& operator+=(Integer count) {
    value_ += count;
    return *this;
  }
  constexpr TypedIndex& operator++() { return *this += 1; }
  constexpr TypedIndex operator++(int) { return TypedIndex(value_++); }
  constexpr TypedIndex operator+(Integer count) const { return TypedIndex(value_ + count); }
  constexpr TypedIndex operator-(Integer count) const { return TypedIndex(value_ - count); }
  constexpr Integer operator-(TypedIndex other) const { return value_ - other.value_; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash state, TypedIndex index) {
    return Hash::combine(std::move(state), index.value_);
  }
  friend void to_json(auto& json, TypedIndex index) { json = index.value_; }
  template <typename Character>
  friend auto& operator<<(std::basic_ostream<Character>& stream, TypedIndex index) {
    return stream << index.value_;
  }

 private:
  Integer value_ = 0;
};

// The indexes from 0 to `count` - 1.
template <typename Index>
constexpr auto MakeIndexRange(size_t count) {
  return std::views::iota(Index(0), Index(count));
}

// A vector whose subscript is the TypedIndex `Index`.
template <typename Index, typename Element>
class IndexedVector : private std::vector<Element> {
  using Base = std::vector<Element>;

 public:
  using Base::Base;
  using Base::begin, Base::end, Base::front, Base::empty, Base::size;
  using Base::emplace_back, Base::push_back, Base::reserve, Base::resize;

  Element& operator[](Index index) { return Base::operator[](index.GetValue()); }
  const Element& operator[](Index index) const { return Base::operator[](index.GetValue()); }

  [[nodiscard]] auto GetIndexes() const { return MakeIndexRange<Index>(size()); }
};

}  // namespace diskbound

template <typename Tag, typename Integer>
struct fmt::formatter<diskbound::TypedIndex<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(diskbound::TypedIndex<Tag, Integer> index, auto& context) const {
    return fmt::formatter<Integer>::format(index.GetValue(), context);
  }
};
