// An LD_PRELOAD library that injects faults into SG_IO. It must precede iscsi_preload.
//
// While dev/iscsiN.fault exists, it holds "NAME PROBABILITY MILLISECONDS" for the path dev/iscsiN.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <scsi/sg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kCheckCondition = 0x02, kBusy = 0x08, kTaskSetFull = 0x28 };
enum { kTimeout = 0x03, kTransportDisrupted = 0x0E };
enum { kNotReady = 0x2, kUnitAttention = 0x6, kAbortedCommand = 0xB };
enum { kRead16 = 0x88, kCompareAndWrite = 0x89 };

struct Fault {
  char name[32];
  double probability;
  unsigned milliseconds;
};

static struct Fault DrawFault(int descriptor) {
  struct Fault fault = {0};
  char link[64];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  FILE* const file =
      readlink(link, path, PATH_MAX - 8) > 0 ? fopen(strcat(path, ".fault"), "re") : 0;
  if (file != NULL) {
    if (fscanf(file, "%31s %lf %u", fault.name, &fault.probability, &fault.milliseconds) != 3 ||
        arc4random_uniform(1000000) >= fault.probability * 1000000) {
      fault.name[0] = 0;
    }
    fclose(file);
  }
  return fault;
}

static void SetSense(sg_io_hdr_t* header, int key, int code, int qualifier) {
  const unsigned char sense[18] = {[0] = 0x70, [2] = key, [7] = 10, [12] = code, [13] = qualifier};
  memcpy(header->sbp, sense, sizeof(sense));
  header->sb_len_wr = sizeof(sense);
  header->status = kCheckCondition;
}

static void CorruptReadBuffer(sg_io_hdr_t* header, unsigned offset) {
  if (header->dxfer_direction == SG_DXFER_FROM_DEV) {
    memset((char*)header->dxferp + offset, 0xA5, header->dxfer_len - offset);
  }
}

int ioctl(int descriptor, unsigned long request, void* argument) {
  int (*const next)(int, unsigned long, void*) = dlsym(RTLD_NEXT, "ioctl");
  if (request != SG_IO) {
    return next(descriptor, request, argument);
  }
  sg_io_hdr_t* const header = argument;
  const struct Fault fault = DrawFault(descriptor);
#define HAS_NAME(text) (strcmp(fault.name, text) == 0)
  if (HAS_NAME("late_request") || HAS_NAME("timeout")) {
    usleep(fault.milliseconds * 1000);
  }
  if (HAS_NAME("timeout")) {
    header->host_status = kTimeout;
  } else if (HAS_NAME("busy") || HAS_NAME("task_set_full")) {
    header->status = HAS_NAME("busy") ? kBusy : kTaskSetFull;
  } else if (HAS_NAME("unit_attention")) {
    SetSense(header, kUnitAttention, 0x29, 0x00);
  } else if (HAS_NAME("not_ready")) {
    SetSense(header, kNotReady, 0x04, 0x0A);
  } else if (HAS_NAME("lost_request")) {
    header->host_status = kTransportDisrupted;
  } else {
    next(descriptor, request, argument);
  }
  if (HAS_NAME("late_reply") || HAS_NAME("requeue")) {
    usleep(fault.milliseconds * 1000);
  }
  if (HAS_NAME("requeue") && header->cmdp[0] == kCompareAndWrite) {
    next(descriptor, request, argument);
  } else if (HAS_NAME("lost_reply")) {
    header->status = header->sb_len_wr = 0;
    header->host_status = kTransportDisrupted;
    CorruptReadBuffer(header, 0);
  } else if (HAS_NAME("aborted")) {
    SetSense(header, kAbortedCommand, 0x47, 0x00);
    CorruptReadBuffer(header, 0);
  } else if (HAS_NAME("short_read") && header->cmdp[0] == kRead16) {
    header->resid = 512;
    CorruptReadBuffer(header, header->dxfer_len - 512);
  }
  return 0;
}
