#include "cli/command.h"

int main(int argc, char** argv) { return shellcube::cli::Command::Main(argc, argv); }
