// Asio allocates with aligned_alloc in a translation unit that includes a standard header first, as
// this one does, and with operator new in the others. The linker mixes their inline functions, so
// the build must select one allocator for all of them.
#include <gtest/gtest.h>

#include <asio/detail/config.hpp>

namespace diskbound {
namespace {

TEST(AsioAllocatorTest, DoesNotDependOnTheIncludeOrder) {
#ifdef ASIO_HAS_STD_ALIGNED_ALLOC
  FAIL() << "define ASIO_DISABLE_STD_ALIGNED_ALLOC for every target";
#endif
}

}  // namespace
}  // namespace diskbound
