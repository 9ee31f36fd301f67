// HTML that is safe by construction: every string is escaped unless it is marked as markup.
#pragma once

#include <string>
#include <string_view>

#include "base/text.h"

namespace sheaf {

class Html {
 public:
  Html() = default;

  // Joins pieces of Html as they are, and anything else that Cat takes as text.
  template <class... Parts>
  static Html Of(const Parts&... parts) {
    Html html;
    (html.Add(parts), ...);
    return html;
  }

  // The program's own markup: only a constant compiles.
  struct Markup {
    consteval explicit Markup(const char* constant) : text(constant) {}
    std::string_view text;
  };

  Html& Add(Markup markup) {
    text_ += markup.text;
    return *this;
  }
  Html& Add(const Html& html) {
    text_ += html.text_;
    return *this;
  }
  template <class Text>
  Html& Add(const Text& text) {
    AddEscaped(Cat(text));
    return *this;
  }

  const std::string& text() const { return text_; }

 private:
  void AddEscaped(std::string_view text) {
    for (const char c : text) {
      if (std::string_view("&<>\"'").find(c) == std::string_view::npos) {
        text_ += c;
      } else {
        text_ += Cat("&#", int{c}, ';');
      }
    }
  }

  std::string text_;
};

consteval Html::Markup operator""_html(const char* constant, size_t /*size*/) {
  return Html::Markup(constant);
}

}  // namespace sheaf
