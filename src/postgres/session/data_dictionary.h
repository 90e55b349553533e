// What a user may learn of the tables' meaning and members: see shellcube--3--4.sql.
#pragma once

#include "postgres/session/views.h"

namespace shellcube::postgres {

void ListDataDictionary(const Listing& listing);

// The best `most` members of the table's text levels that contain `text`, in any letter case. It
// lists only those that have facts which the user may read, and hidden ones don't affect the list.
void FindMembers(const Listing& listing, std::string_view table, std::string_view text, int most);

}  // namespace shellcube::postgres
