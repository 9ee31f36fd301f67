// Recognises the tokenizer that Transformers saves beside a model. It turns text into row numbers before any
// lookup, so it holds no IDs of Sheaf's (journal/input-rule.md).
#pragma once

#include <filesystem>

namespace sheaf {

// Whether the folder has tokenizer_config.json, and vocabularies whose tokens are mostly text. Tokens such as
// "4711" or "item_4711" could be IDs.
bool HasTokenizerOfText(const std::filesystem::path& folder);

// By its name alone.
bool IsTokenizersFile(const std::filesystem::path& file);

}  // namespace sheaf
