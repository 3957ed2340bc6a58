// Preloaded into a node, to make its disk slow, hung or full for as long as a file of that name exists.
// The names are the node's folder, which is in WEIR_FAULTS_DISK, with an extension.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int has(const char *fault) {
    char path[4096];
    int saved = errno;
    snprintf(path, sizeof path, "%s.%s", getenv("WEIR_FAULTS_DISK"), fault);
    int exists = access(path, F_OK) == 0;
    errno = saved;
    return exists;
}

static int stall(void) {
    if (has("slow")) usleep(200000 + rand() % 800000);
    while (has("hung")) usleep(20000);
    return 0;
}

// The node's own log is on the first descriptors, and goes on.
static int is_refused(int file) {
    struct stat status;
    if (file <= STDERR_FILENO || fstat(file, &status) || !S_ISREG(status.st_mode) || !has("full")) return 0;
    errno = ENOSPC;
    return 1;
}

#define WRAP(type, name, parameters, arguments, fails) \
    type name parameters {                             \
        static type(*next) parameters;                 \
        if (!next) next = dlsym(RTLD_NEXT, #name);     \
        return fails ? -1 : next arguments;            \
    }

WRAP(int, fsync, (int file), (file), stall())
WRAP(int, fdatasync, (int file), (file), stall())
WRAP(ssize_t, write, (int file, const void *bytes, size_t count), (file, bytes, count), is_refused(file))
WRAP(ssize_t, pwrite, (int file, const void *bytes, size_t count, off_t at), (file, bytes, count, at), is_refused(file))
WRAP(ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t at), (file, bytes, count, at), is_refused(file))
