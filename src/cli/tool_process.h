// Describes this process to a ToolFence.
#pragma once

#include "cli/device_command.h"
#include "tools/admin/tool_fence.h"

namespace diskbound {

// `device` is the one that RunOnDevice has opened for writing.
ToolProcess DescribeToolProcess(const DeviceArguments& arguments, BlockDevice& device);

}  // namespace diskbound
