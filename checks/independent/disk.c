/* Preloaded into a node, this fails its writes, or fails or slows its fsyncs, as the file DISK_MODE_FILE says, and notes in the folder DISK_NOTES
 * what each write overwrote and how each fsync ended. From that, fsyncs.py works out what a power cut would leave. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { UNWATCHED, WATCHED, FSYNC_FAILS, FULL, SLOW };
enum { WRITTEN, SYNCED, NOT_SYNCED };
/* For an fsync, `offset` is how long the notes were when it began. */
struct note { uint64_t kind, inode, file_size, offset, length; char overwritten[]; };

static volatile int64_t *mode;
static int notes;

__attribute__((constructor)) static void open_notes(void) {
    char path[4096];
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    snprintf(path, sizeof path, "%s/%012ld%09ld", getenv("DISK_NOTES"), now.tv_sec, now.tv_nsec);
    notes = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    mode = mmap(NULL, sizeof *mode, PROT_READ, MAP_SHARED, open(getenv("DISK_MODE_FILE"), O_RDONLY), 0);
    if (notes < 0 || mode == MAP_FAILED) abort();
}

static void note(int kind, int file, uint64_t offset, uint64_t length) {
    struct stat status;
    struct note *note = calloc(1, sizeof *note + length);
    if (!note || fstat(file, &status)) abort();
    *note = (struct note){kind, status.st_ino, status.st_size, offset, length};
    if (length && pread(file, note->overwritten, length, offset) < 0) abort();
    if (write(notes, note, sizeof *note + length) < 0) abort();
    free(note);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    int now = *mode;
    if (now == FULL && (length /= 2) < 64) return errno = ENOSPC, -1;  /* So a write is torn before it fails. */
    if (now != UNWATCHED && now != SLOW) note(WRITTEN, file, offset, length);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int fdatasync(int file) {
    int now = *mode;
    if (now == SLOW) usleep(1500000);
    if (now == UNWATCHED || now == SLOW) return syscall(SYS_fdatasync, file);
    off_t began = lseek(notes, 0, SEEK_END);
    int status = now == FSYNC_FAILS ? -1 : syscall(SYS_fdatasync, file);
    note(status ? NOT_SYNCED : SYNCED, file, began, 0);
    return status ? errno = EIO, -1 : 0;
}
