#include "gateway/postgres/set_aside.h"

#include <format>

#include "gateway/set_aside_name.h"

namespace shellcube::gateway {
namespace {

// Its row type has its name too.
constexpr std::string_view kRename = R"(
  UPDATE pg_type SET typname = {1} WHERE typrelid = {0}::regclass;
  UPDATE pg_class SET relname = {1} WHERE oid = {0}::regclass;)";

constexpr std::string_view kDrops = R"(
  SELECT format('DROP %s IF EXISTS %s CASCADE',
                CASE relkind WHEN 'f' THEN 'FOREIGN TABLE' WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END,
                oid::regclass),
    oid IN (SELECT relation FROM pg_locks WHERE relation IS NOT NULL)
  FROM pg_class c WHERE {} AND (relkind = 'f' OR relowner = '"shellcube keeper"'::regrole))";

}  // namespace

std::string SettingAside(const PostgresSession& session, const std::string& relation) {
  const std::string literal = session.Literal(relation);
  return std::format(kRename, literal,
                     std::format("'{}' || {}::regclass::oid", kSetAside, literal));
}

std::string Renaming(const PostgresSession& session, const std::string& relation,
                     const std::string& name) {
  return std::format(kRename, session.Literal(relation), session.Literal(name));
}

std::string IsSetAside(std::string_view alias) {
  return std::format("{0}.relname = '{1}' || {0}.oid", alias, kSetAside);
}

Result<bool> DropThoseSetAside(PostgresSession& session) {
  bool any_left = false;
  for (const auto& row : SC_TRY(session.Run(std::format(kDrops, IsSetAside("c"))))) {
    // A view on it may still be held, so the wait is bounded too.
    any_left |= row[1] == "t" || !session.Run("SET LOCAL lock_timeout = 10;" + row[0]);
  }
  return any_left;
}

}  // namespace shellcube::gateway
