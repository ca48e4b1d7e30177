/* Publishes whole files on a mounted Diskbound volume. A published file is durable, and every node
 * sees either no trace of it or its name with all of its data.
 *
 * Build with `pkg-config --cflags --libs diskbound`. Functions return 0 or an errno value. */
#ifndef DISKBOUND_H
#define DISKBOUND_H

/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this is a C header. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The limits of one batch: its files, and the sum of their sizes in bytes. */
#define DISKBOUND_MAX_FILE_COUNT 1024
#define DISKBOUND_MAX_DATA_SIZE ((size_t)64 << 20)

/* Replace an existing name, as rename(2) does. Without this flag the file fails with EEXIST. */
#define DISKBOUND_REPLACE 1U

/* Only one thread of one process may use a publisher at a time. */
struct diskbound_publisher;

struct diskbound_file {
  /* Relative to the publisher's directory, without ".", "..", empty names, symbolic links or mount
   * points. The parent directory must exist. */
  const char* path;
  const void* data;
  size_t size;
  /* Permission bits. The directory's default ACL applies, or else the umask as of
   * diskbound_open_publisher. */
  uint32_t mode;
  /* 0 or DISKBOUND_REPLACE. */
  uint32_t flags;
  /* Output: 0 if the file is published. After EIO it may be; after any other value it is not. */
  int error;
};

/* Opens a publisher for the directory `path`, which is resolved as by openat(2) and which the
 * caller must be able to write. Fails with EOPNOTSUPP if it is not on a Diskbound volume. */
int diskbound_open_publisher(int directory_descriptor, const char* path,
                             struct diskbound_publisher** publisher);

/* Publishes each of `files` independently, in no particular order, and sets its `error`. Returns
 * nonzero only if the batch failed as a whole, and then sets every `error` to that value: E2BIG if
 * it exceeds a limit, and EINVAL for a null pointer, a path that is repeated or has PATH_MAX bytes,
 * or unknown bits in `mode` or `flags`. */
int diskbound_publish_batch(struct diskbound_publisher* publisher, struct diskbound_file* files,
                            size_t file_count);

/* Publishes one file, and returns its `error`. */
int diskbound_publish_file(struct diskbound_publisher* publisher, const char* path,
                           const void* data, size_t size, uint32_t mode, uint32_t flags);

/* `publisher` may be null. */
void diskbound_close_publisher(struct diskbound_publisher* publisher);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming) */

#endif
