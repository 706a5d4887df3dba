// A disk on which files can be made durable, but not their names. Load it with LD_PRELOAD.

#include <errno.h>
#include <sys/stat.h>

int fsync(int file) {
    struct stat found;
    errno = EIO;
    return fstat(file, &found) || S_ISDIR(found.st_mode) ? -1 : 0;
}
