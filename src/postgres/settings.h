// The `shellcube.*` settings.
#pragma once

namespace shellcube::postgres {

struct Settings {
  char* socket;
  char* audit_directory;
  char* release;
  bool result_cache;
  bool use_cubes;
  int strategy;           // A pb::Strategy.
  int max_streamed_rows;  // These two are -1 unless set.
  int max_extract_rows;
  int piece_values;
  int repartition_rows;
  int backend_memory_mib;
};

const Settings& CurrentSettings();
void DefineSettings();

// As `shellcube.strategy` spells it.
const char* NameOfStrategy(int strategy);

}  // namespace shellcube::postgres
