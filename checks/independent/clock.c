/* Preloaded into a node, this shifts its wall clock by the seconds in the file that CLOCK_OFFSET_FILE names. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile int64_t *offset_s;

__attribute__((constructor)) static void open_offset(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    if (offset_s == MAP_FAILED) abort();
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) open_offset();
    int status = true_clock(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *offset_s;
    return status;
}
