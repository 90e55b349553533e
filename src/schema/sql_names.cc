#include "schema/sql_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string>

namespace shellcube::schema {
namespace {

// PostgreSQL quotes a name that has any other, and writes keywords in capitals.
bool IsBare(char letter) {
  return absl::ascii_islower(letter) || absl::ascii_isdigit(letter) || letter == '_';
}

// Takes the name at its start, with any quotes. Empty if there is none.
std::string_view TakeName(std::string_view& sql) {
  std::size_t end = std::ranges::find_if_not(sql, IsBare) - sql.begin();
  while (sql.substr(end).starts_with('"'))
    end = std::min(sql.find('"', end + 1), sql.size() - 1) + 1;
  const std::string_view name = sql.substr(0, end);
  sql.remove_prefix(end);
  return name;
}

}  // namespace

bool MayName(std::string_view sql, std::string_view name) {
  const std::string written = absl::StrReplaceAll(name, {{"\"", "\"\""}});
  for (auto at = sql.find(written); at != std::string_view::npos; at = sql.find(written, at + 1)) {
    const std::size_t end = at + written.size();
    if ((at == 0 || !IsBare(sql[at - 1])) && (end == sql.size() || !IsBare(sql[end]))) return true;
  }
  return false;
}

bool MayRead(std::string_view sql, std::string_view schema, std::string_view relation) {
  const auto unquoted = [](std::string_view text) {
    return absl::StrReplaceAll(text, {{"\"", ""}});
  };
  return MayName(unquoted(sql), unquoted(schema) + "." + unquoted(relation));
}

bool MayGoByPlace(std::string_view sql) {
  for (const std::string_view start : {"public.", ")"}) {
    const bool is_join = start == ")";
    for (auto at = sql.find(start); at != std::string_view::npos; at = sql.find(start, at + 1)) {
      std::string_view rest = sql.substr(at + start.size());
      if (!is_join) TakeName(rest);
      if (!rest.starts_with(' ')) continue;
      rest.remove_prefix(1);
      const std::string alias(TakeName(rest));
      if (!alias.empty() && (rest.starts_with('(') || (is_join && sql.contains(alias + ".*"))))
        return true;
    }
  }
  return false;
}

}  // namespace shellcube::schema
