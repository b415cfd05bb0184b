// Evaluates a Lua chunk in which crc32(text) and zlib_version are defined.
#include <lauxlib.h>
#include <lualib.h>
#include <stdio.h>
#include <zlib.h>

static int compute_crc32(lua_State *state) {
  size_t length;
  const char *text = luaL_checklstring(state, 1, &length);
  lua_pushinteger(state, (lua_Integer)crc32_z(0, (const Bytef *)text, length));
  return 1;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) {
    fputs("usage: zlua CHUNK\n", stderr);
    return 2;
  }
  lua_State *state = luaL_newstate();
  luaL_openlibs(state);
  lua_register(state, "crc32", compute_crc32);
  lua_pushstring(state, zlibVersion());
  lua_setglobal(state, "zlib_version");
  if (luaL_dostring(state, arguments[1])) {
    fprintf(stderr, "zlua: %s\n", lua_tostring(state, -1));
    return 1;
  }
  lua_close(state);
  return 0;
}
