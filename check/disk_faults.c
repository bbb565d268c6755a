// Preloaded into a node, this makes the reads of its disk hang or the syncs fail, which no file system does on request.
// The switches are in a file that machine.py shares with it, and that CHECK_SWITCHES names.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

// A switch holds the number of the device that it applies to, or 0.
static volatile struct {
    uint64_t reads_hang, syncs_fail, calls_hit;
} *switches;

__attribute__((constructor)) static void map_switches(void) {
    int file = open(getenv("CHECK_SWITCHES"), O_RDWR);
    switches = mmap(NULL, sizeof *switches, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (switches == MAP_FAILED) abort();
    close(file);
}

static int is_hit(int file, uint64_t device) {
    struct stat status;
    if (!device || fstat(file, &status) || status.st_dev != device) return 0;
    switches->calls_hit++;
    return 1;
}

static int read_fails(int file) {
    if (switches && is_hit(file, switches->reads_hang))
        while (switches->reads_hang) usleep(10000);
    return 0;
}

static int sync_fails(int file) { return switches && is_hit(file, switches->syncs_fail); }

#define WRAP(type, name, fails, parameters, ...)           \
    type name parameters {                                 \
        static type(*real) parameters;                     \
        if (!real) real = dlsym(RTLD_NEXT, #name);         \
        if (fails(file)) return errno = EIO, -1;           \
        return real(__VA_ARGS__);                          \
    }

WRAP(ssize_t, read, read_fails, (int file, void *to, size_t length), file, to, length)
WRAP(ssize_t, pread64, read_fails, (int file, void *to, size_t length, off64_t at), file, to, length, at)
WRAP(int, fsync, sync_fails, (int file), file)
WRAP(int, fdatasync, sync_fails, (int file), file)
WRAP(int, syncfs, sync_fails, (int file), file)
