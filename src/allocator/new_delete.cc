// The packaged mimalloc replaces nothing by itself. With this file in a program, it serves every
// `new`, in the shared libraries too.
#include <mimalloc-new-delete.h>
