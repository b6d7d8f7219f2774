/* Preloaded into a node, this is its bad memory. Each time a number is written to the pipe that BAD_MEMORY_PIPE names,
   it adds one to every copy of that number on the node's heap. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

/* The kernel makes the copies, since the node may unmap a page meanwhile. */
static void spoil(char *start, char *end, uint64_t number) {
    static char copy[1 << 16];
    uint64_t wrong = number + 1;
    for (char *at = start; at < end; at += sizeof copy) {
        size_t wanted = (size_t)(end - at) < sizeof copy ? (size_t)(end - at) : sizeof copy;
        ssize_t length = process_vm_readv(getpid(), &(struct iovec){copy, wanted}, 1, &(struct iovec){at, wanted}, 1, 0);
        for (char *found = copy; length > 0 && (found = memmem(found, copy + length - found, &number, 8)); found += 8) {
            char *place = at + (found - copy);
            if (place != (char *)&number) process_vm_writev(getpid(), &(struct iovec){&wrong, 8}, 1, &(struct iovec){place, 8}, 1, 0);
        }
    }
}

static void *wait_for_numbers(void *path) {
    uint64_t number;
    for (int pipe = open(path, O_RDWR | O_CLOEXEC); read(pipe, &number, 8) == 8;) {
        FILE *maps = fopen("/proc/self/maps", "r");
        char line[512], mode[5], *start, *end;
        unsigned long inode;
        while (fgets(line, sizeof line, maps))
            if (sscanf(line, "%p-%p %4s %*x %*x:%*x %lu", &start, &end, mode, &inode) == 4 && !strcmp(mode, "rw-p") && !inode
                && !(start <= line && line < end))
                spoil(start, end, number);
        fclose(maps);
    }
    return NULL;
}

__attribute__((constructor)) static void start_waiting(void) {
    pthread_t thread;
    if (getenv("BAD_MEMORY_PIPE")) pthread_create(&thread, NULL, wait_for_numbers, getenv("BAD_MEMORY_PIPE"));
}
