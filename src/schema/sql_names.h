// Finds names in SQL that PostgreSQL has written, where there is no parser.
#pragma once

#include <string_view>

namespace shellcube::schema {

// These may say so of a word in a constant too.
bool MayName(std::string_view sql, std::string_view name);
bool MayRead(std::string_view sql, std::string_view schema, std::string_view relation);

// Whether it may give a table's or a join's columns other names by their places, or take a join's
// row as one value.
bool MayGoByPlace(std::string_view sql);

}  // namespace shellcube::schema
