// The extension's own statements, and those that it runs for an object's owner.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Runs `body` as the superuser, with settings that spell everything alike on every gateway, and
// with none of the hooks that audit and check an analyst's statements. It must run no user's code.
void AsExtension(absl::FunctionRef<void()> body);

// Runs `body` with only that role's rights and the same spelling. No setting that it makes lasts,
// and in the gateway's session it can't read the cluster or write to a table by SQL.
void AsOwner(Oid role, absl::FunctionRef<void()> body);

// Each value is text, or null. All is in the current memory context.
using OwnRow = Vector<const char*>;
// Under the latest snapshot. Every parameter is text. Requires: AsExtension, and `sql` is static.
Vector<OwnRow> RunOwn(const char* sql, std::initializer_list<const char*> parameters = {});

// Any statements, as the current user.
void Execute(const char* sql);

inline const char* Printed(Oid oid) { return psprintf("%u", oid); }
// As a bigint has it.
inline const char* Signed(std::uint64_t number) {
  return psprintf(INT64_FORMAT, static_cast<std::int64_t>(number));
}

}  // namespace shellcube::postgres
