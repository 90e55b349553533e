#include "postgres/server.h"

namespace shellcube::postgres {

void Raise(int sqlstate, const char* cause, const char* remedy) {
  ereport(ERROR, errcode(sqlstate), errmsg_internal("%s", cause),
          remedy != nullptr && *remedy != '\0' ? errhint("%s", remedy) : 0);
  pg_unreachable();
}

void Raise(const Error& error) {
  const std::string& state = error.sqlstate;
  Raise(state.size() == 5 ? MAKE_SQLSTATE(state[0], state[1], state[2], state[3], state[4])
                          : ERRCODE_INTERNAL_ERROR,
        error.cause.c_str(), error.remedy.c_str());
}

char* FunctionName(Oid function) {
  char* name = get_func_name(function);
  if (name != nullptr) return name;
  Raise(ERRCODE_UNDEFINED_FUNCTION, "a function that the statement calls has been dropped",
        "Run the statement again.");
}

}  // namespace shellcube::postgres
