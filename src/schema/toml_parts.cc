#include "schema/toml_parts.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>
#include <sstream>

#include "schema/schema.h"

namespace shellcube::schema {

std::unexpected<Error> FailAt(const toml::node& node, std::string_view cause, std::string remedy) {
  return Fail(code::kInvalid, std::format("line {}: {}", node.source().begin.line, cause),
              std::move(remedy));
}

std::unexpected<Error> FailAtKey(const toml::node& node, std::string_view key,
                                 const std::vector<std::string>& known) {
  return FailAt(node, std::format("unknown key '{}'", key),
                Suggest(key, known, std::format("The keys are {}.", absl::StrJoin(known, ", "))));
}

Result<std::string> ReadText(const toml::node& node) {
  const std::optional<std::string> text = node.value_exact<std::string>();
  if (!text) return FailAt(node, "expected a string", "Put it in double quotes.");
  if (text->contains('\0')) return FailAt(node, "the text has a NUL character", "Remove it.");
  return *text;
}

std::string Quote(const std::string& text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

std::string Key(const std::string& name) {
  const auto is_bare = [](char c) { return absl::ascii_isalnum(c) || c == '_'; };
  return std::ranges::all_of(name, is_bare) ? name : Quote(name);
}

}  // namespace shellcube::schema
