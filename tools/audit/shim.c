// Preloaded into every node, to make its clocks wrong and its disk slow or unreadable.
// The settings are in a file that `machine.py` writes while the node runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000L
#define REAL(name) static typeof(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static struct settings { long ahead_ns, slept_ns, fsync_ms, bad_inode, bad_offset; } none;
static volatile struct settings *settings = &none;

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("AUDIT_MACHINE"), O_RDONLY);
    settings = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

// As on Linux, the monotonic clocks do not count a suspension, and the others do.
static long error_ns(clockid_t clock) {
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return settings->ahead_ns;
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE) return -settings->slept_ns;
    return 0;
}

int clock_gettime(clockid_t clock, struct timespec *at) {
    REAL(clock_gettime);
    long error;
    do {  // A thread that was stopped between the two readings would see time run backwards.
        error = error_ns(clock);
        if (real(clock, at)) return -1;
    } while (error != error_ns(clock));
    long ns = at->tv_sec * SECOND + at->tv_nsec + error;
    *at = (struct timespec){ns / SECOND, ns % SECOND};
    return 0;
}

static void delay(void) {
    for (long waited_ms = 0; waited_ms < settings->fsync_ms; waited_ms += 10) usleep(10000);
}

int fsync(int file) { REAL(fsync); delay(); return real(file); }
int fdatasync(int file) { REAL(fdatasync); delay(); return real(file); }

static int is_unreadable(int file, long from, long length) {
    struct stat status;
    if (!settings->bad_inode || from > settings->bad_offset || from + length <= settings->bad_offset) return 0;
    if (fstat(file, &status) || status.st_ino != settings->bad_inode) return 0;
    errno = EIO;
    return 1;
}

ssize_t pread(int file, void *into, size_t length, off_t from) {
    REAL(pread);
    return is_unreadable(file, from, length) ? -1 : real(file, into, length, from);
}

ssize_t pread64(int file, void *into, size_t length, off64_t from) {
    REAL(pread64);
    return is_unreadable(file, from, length) ? -1 : real(file, into, length, from);
}
