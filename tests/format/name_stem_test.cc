#include "format/name_stem.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace diskbound {
namespace {

TEST(NameStemTest, RemovesWhatProgramsAddToTemporaryNames) {
  for (const char* name : {"1.png.tmp",
                           "1.png.TMP",
                           "1.png.temp",
                           "1.png.part",
                           "1.png.new",
                           "1.png.lock",
                           "1.png.filepart",
                           "1.png.download",
                           "1.png.crdownload",
                           "1.png.incomplete",
                           "1.png.inprogress",
                           "1.png._COPYING_",
                           "1.png.tmp.4711",
                           "1.png.4711.tmp",
                           "1.png.tmp-node3",
                           "1.png.tmpk2_x9abc",
                           "1.png.3fa85f64.partial",
                           "1.png.6eF5b5da",
                           "1.png.Xy12ab",
                           ".1.png.Xy12ab",
                           ".1.png.abcdef",
                           ".1.png.tmp",
                           "1.tmp.png",
                           "1.tmp.4711.png",
                           "1.png.part.tmp"}) {
    EXPECT_EQ(GetStem(name), "1.png") << name;
  }
  EXPECT_EQ(GetStem("12.34.tmp"), "12.34");
  EXPECT_EQ(GetStem(".Makefile.Xy12ab"), "Makefile");
  EXPECT_EQ(GetStem("a.geojson.Xy12ab"), "a.geojson");
}

TEST(NameStemTest, KeepsOtherNames) {
  for (const std::string& name : std::initializer_list<std::string>{
           "", "1.png", "12.34", "tmp", ".tmp", "..tmp", "...tmp", "tmpk2_x9abc", "part.0001",
           ".bashrc", "a.tif.aux.xml", "a.b.parquet", "a.B04.20270108.JP2",
           std::string(125, 'a') + ".tmp"}) {
    EXPECT_EQ(GetStem(name), name);
  }
}

TEST(NameStemTest, StemIsAValidNameAndItsOwnStem) {
  constexpr std::array kPieces = {".", ".", ".", "tmp", "png", "part", "12", "Xy12ab", "\xff"};
  std::mt19937 random(1);
  for (int count = 0; count < 20'000; ++count) {
    std::string name;
    for (size_t piece_count = 3 + random() % 8; piece_count > 0; --piece_count) {
      name += kPieces.at(random() % kPieces.size());
    }
    const std::string stem = GetStem(name);
    ASSERT_TRUE(!stem.empty() && stem != "." && stem != ".." && stem.size() <= name.size()) << name;
    ASSERT_EQ(GetStem(stem), stem) << name;
  }
}

}  // namespace
}  // namespace diskbound
