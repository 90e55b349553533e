// The `shellcube.*` settings.
#pragma once

namespace shellcube::postgres {

struct Settings {
  char* socket;
  char* audit_directory;
  bool result_cache;
  bool use_cubes;
  int max_streamed_rows;
};

const Settings& CurrentSettings();
void DefineSettings();

}  // namespace shellcube::postgres
