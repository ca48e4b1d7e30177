#include "tools/fsck/catalog_repair.h"

namespace diskbound {

Task<Status> EditProjects(Analysis& analysis, RepairWriter& writer,
                          std::function<void(ProjectEntry&)> edit) {
  RepairSpace space(analysis, writer);
  auto pages = analysis.catalog_pages;
  CatalogRoot root;
  for (auto& [pointer, page] : pages) {
    const CatalogPage previous = page;
    std::ranges::for_each(page.projects, edit);
    const Bytes contents = EncodeBlock(page).value();
    for (size_t index = 0; index < pointer.blocks.size() && page != previous; ++index) {
      std::vector<Extent> extents;
      CO_RETURN_IF_ERROR(co_await space.WriteExtents(contents, {}, extents));
      pointer.blocks.at(index) = extents.front().block;
      pointer.checksum = extents.front().checksum;
    }
    root.pages.push_back(pointer);
  }
  if (pages != analysis.catalog_pages) {
    CO_RETURN_IF_ERROR(co_await writer.WriteRecord(GetCatalogAddress(analysis.superblock), root));
    analysis.catalog_pages = std::move(pages);
  }
  co_return Status();
}

Task<Status> RequestRecounts(Analysis& analysis, RepairWriter& writer) {
  return EditProjects(analysis, writer, [epoch = analysis.epoch](ProjectEntry& project) {
    project.requested_count_epoch = project.HasUsage() ? epoch + 1 : 0;
  });
}

}  // namespace diskbound
