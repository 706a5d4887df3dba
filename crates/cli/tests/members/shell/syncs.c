// Adds a byte to the file `syncs` for each sync. Load it with LD_PRELOAD.

#include <fcntl.h>
#include <unistd.h>

int fsync(int file) {
    int count = open("syncs", O_WRONLY | O_CREAT | O_APPEND, 0600);
    return write(count, ".", 1) == 1 ? close(count) : -1;
}

int fdatasync(int file) {
    return fsync(file);
}
