// Keeps one analyst's locks from holding up everybody else.
#pragma once

namespace shellcube::postgres {

// Refuses DDL on another's relation before it queues for an exclusive lock, and ends a session
// that has filled the table of locks with advisory ones, which would outlast its statement.
void InstallLockHooks();

}  // namespace shellcube::postgres
